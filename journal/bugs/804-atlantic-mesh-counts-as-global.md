# A mesh of the Atlantic and the Arctic counts as global

**Status.** Fixed. The fix of [764](764-ocean-mesh-refuses-a-coast.md) caused it.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** On a made-up mesh of those two oceans, a polygon that reached far into the Indian Ocean was cropped with no mark (Q1). So it is in the release, which marks no such shape.

**Cause.** `spans_the_globe` in `geometry/grids/unstructured.py` asked for cells at all longitudes, and the Arctic alone has them.

**Fix.** It asks for them within 45° of the equator.

**Cost.** None.

**Tests.** `tests/client/test_ocean_mesh.py`.
