# A gateway of release 0.3 saved NetCDF fields as plain GRIB

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** A new client sent Datasets, and GRIB with `--set calendar=noleap`, to a lake of that release. All five uploads were acknowledged.

**Cause.** That gateway does not read section 2, and takes `calendar` for a label. Only new gateways held such fields back.

**Fix.** Such an upload carries `cf=true`, which the old gateway refuses as unknown. The client says why.

**Cost.** A step whose first such field is not its first field sends the earlier ones again. Over plain HTTP, the writer must add the parameter.

**Tests.** `tests/cf/test_meanings.py`.
