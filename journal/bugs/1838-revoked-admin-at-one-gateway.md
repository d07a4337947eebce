# A gateway that missed a deploy accepts the folder's revoked token

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** After `revoke --subject admin` named no unreached site, one gateway accepted the folder's earlier token, which issued an admin token for the whole lake.

**Cause.** Each gateway spares the token that its machine's `token.id` names. The revocation asked one gateway of each site for that id.

**Fix.** It asks every gateway, and names those that are silent. A folder's token has a serial number in its id, and the revocation ends all up to the highest that it was told. So it also holds at a silent gateway with an earlier token.

**Cost.** The number follows the operator's clock if the folder is restored. If that clock was once ahead, such a folder's tokens are refused until it has caught up.

**Tests.** `test_a_gateway_that_missed_a_deploy_refuses_the_folders_earlier_token` in `tests/security/test_issuers.py`.
