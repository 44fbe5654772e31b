-- The objects on which the relations $1, the functions $2 and the types $3 depend, and of which the fingerprint lacks a part.
-- Objects of the listed catalogs are in the fingerprint, or no DDL changes their meaning.
SELECT pg_describe_object(refclassid, refobjid, 0) FROM pg_depend
WHERE (classid, objid) IN (
        SELECT 'pg_rewrite'::regclass::oid, oid FROM pg_rewrite WHERE ev_class = ANY ($1::oid[]) AND ev_type = '1'
        UNION ALL SELECT 'pg_proc'::regclass::oid, unnest($2::oid[]))
    AND refclassid <> ALL ('{pg_class, pg_proc, pg_operator, pg_type, pg_collation, pg_constraint, pg_namespace, pg_language, pg_extension}'::regclass[])
UNION ALL
SELECT format('access method %I of %s', amname, pg_class.oid::regclass) FROM pg_class JOIN pg_am ON pg_am.oid = relam
WHERE pg_class.oid = ANY ($1::oid[]) AND amhandler <> 'pg_catalog.heap_tableam_handler'::regproc
UNION ALL
-- The listed output functions depend only on settings, labels and other types. Those of regclass and its like read catalogs.
SELECT 'type ' || format_type(pg_type.oid, NULL) FROM pg_type JOIN pg_proc ON pg_proc.oid = typoutput
WHERE pg_type.oid = ANY ($3::oid[]) AND provolatile <> 'i'
    AND proname <> ALL ('{array_out, cash_out, date_out, enum_out, interval_out, multirange_out, range_out, record_out, timestamp_out, timestamptz_out}')
UNION ALL
-- to_json looks such a cast up when it runs, so no definition names it.
SELECT pg_describe_object('pg_cast'::regclass, pg_cast.oid, 0) FROM pg_cast
    JOIN pg_proc ON pg_proc.oid = castfunc JOIN pg_language ON pg_language.oid = prolang
WHERE castsource = ANY ($3::oid[]) AND casttarget = 'pg_catalog.json'::regtype AND NOT (lanname IN ('c', 'internal') AND provolatile = 'i')
UNION ALL
-- An aggregate is declared immutable whatever it calls, and pg_depend omits built-in functions.
SELECT format('function %s of the aggregate %s', pg_proc.oid::regproc, aggfnoid) FROM pg_aggregate
    JOIN pg_proc ON pg_proc.oid IN (aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn)
WHERE aggfnoid = ANY ($2::oid[]) AND provolatile <> 'i' AND prosqlbody IS NULL
