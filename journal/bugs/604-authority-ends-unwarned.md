# The authority ends with no warning, and deploying does not renew it

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The manual says that the authority's certificate lasts ten years, that
`federation init` renews any within 90 days of its end, and that status warns from 60. Twenty
seconds before the authority's end, neither status nor `federation init` said anything, and the
latter had just issued certificates for 825 days. After the end no client could connect, and the
error told the analyst to give `ca.pem`. Deploying again made "new certificates: 0".

**Cause.** `_open_authority` in `security/certificates.py` never looks at the authority's dates, and
`certificate_end` in `security/tls.py` reads only the gateway's own certificate.

**Fix.** Status counts the authority's end among the others. `federation init` signs the authority anew with the same key once less than a process's lifetime is left, and says so. The old `ca.pem` trusts the lake until its own end.

**Cost.** Analysts need a new `ca.pem` once in about eight years, and have over two years to get it.

**Tests.** `test_status_warns_of_the_authority_s_end` in
`tests/operations/test_certificate_ends.py`.
