"""Other words that MARS takes for a value. They count when values are compared, not when stored."""

# Each entry is the value, then its other words. Phrases that only describe a value are left out.
_ENTRIES = {
    "class": """at:austria be:belgium c3:c3s ce:cems ch:switzerland ci:cerise co:cosmo cs:ecsn
        d1:destine de:germany dk:denmark dm:demeter dt:dts e2:e20c e4:reanalyse40 e6:era6 ea:esat
        ed:eerie ef:efas el:eldas em:e20cm en:ensembles ep:cera-20c:cera20c er:reanalyse es:spain
        et:cera-sat:cerasat fi:finland fr:france gf:glofas gr:greece hr:croatia hu:hungary
        ie:ireland is:iceland it:italy j5:jra55 l5:era5l l6:era6l la:aladin-laef:laef:lace
        ma:metaps mc:macc me:mersea ng:nextgems nl:netherlands no:norway nr:20cr pt:portugal
        pv:provost rm:euro4m s2:s2s se:sweden si:slovenia sr:sreps te:test ti:tigge to:tost
        tr:turkey ul:ulysses ur:uerra yp:yopp yt:yotc""",
    "type": "cl:climatology fb:feedback fu:fill-up im:images ob:observations tu:tube",
    "stream": """ammc:melbourne cher:ch:chernobyl clmn:climate-monthly clte:climate cwao:montreal
        edzw:offenbach egrr:exeter:bracknell enfo:ef fgge:fg kwbc:washington lfpw:paris:toulouse
        mnfa:anomalies mnfc:real-time mnfh:hindcasts mnth:mo:monthly msdc:mv ocea:ocean oper:da
        rjtd:tokyo sens:sf supd:sd toga:tg waef:we wave:wv""",
    "levtype": "cat:category dp:depth sfc:surf",
    "domain": "e:europe f:fastex m:mediterranean t:tropics",
    "experiment": "cont:control hist:historical",
    "product": "inst:instantaneous tacc:time-accumulation tavg:time-average tims:time-series",
    "section": "h:horizontal m:meridional v:vertical z:zonal",
    "timespan": "fs:from-start:fromstart",
    "origin": """ammc:1:melbourne babj:38:beijing cnmc:80 consensus:255 crfc:239:cerfacs
        cwao:54:montreal ecmf:98:ecmwf ecmf_ea:ecmwf_ea ecmf_od:ecmwf_od edzw:78:dwd:offenbach
        egrr:74:exeter:bracknell enmi:88:oslo fnmo:58:fnmoc hadc:247 ifmk:246 ingv:235 knmi:245
        kwbc:7:washington lemm:214:madrid lfpw:84:85:paris:toulouse rjtd:34:tokyo rksl:40:seoul
        sbsj:46:cptec vuwien:244""",
}
SYNONYMS = {
    (key, word): entry.split(":")[0]
    for key, entries in _ENTRIES.items()
    for entry in entries.split()
    for word in entry.split(":")[1:]
}
