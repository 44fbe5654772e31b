-- Every relation and user-defined function that the relation $1 reads, by PostgreSQL's own dependencies.
-- root_id is the table that a view names; it differs from id for a partition or a child table.
WITH RECURSIVE objects (class_id, id, root_id, is_copied) AS (
    SELECT 'pg_class'::regclass::oid, $1::regclass::oid, $1::regclass::oid, false
    UNION
    SELECT next.* FROM objects, LATERAL (
        SELECT class_id, inhrelid, root_id, is_copied
        FROM pg_inherits WHERE class_id = 'pg_class'::regclass AND inhparent = id
        UNION ALL
        SELECT 'pg_rewrite'::regclass::oid, pg_rewrite.oid, 0, is_copied OR relkind = 'm'
        FROM pg_rewrite JOIN pg_class ON pg_class.oid = ev_class
        WHERE class_id = 'pg_class'::regclass AND ev_class = id AND ev_type = '1'
        UNION ALL
        SELECT refclassid, refobjid, refobjid, is_copied
        FROM pg_depend
        WHERE class_id <> 'pg_class'::regclass AND classid = class_id AND objid = id
            AND refclassid IN ('pg_class'::regclass, 'pg_proc'::regclass, 'pg_operator'::regclass)
    ) AS next
)
SELECT id, root_id, is_copied, nspname::text, relname::text,
    CASE WHEN relkind = 'v' THEN 'view'
        WHEN relkind = 'm' THEN 'materialized view'
        WHEN relkind = 'f' THEN 'foreign table'
        WHEN relkind = 'r' AND relpersistence <> 'p' THEN 'unlogged table'
        WHEN id IN (SELECT srrelid FROM pg_subscription_rel) THEN 'logical replica'
        ELSE 'table' END,
    -- pg_relation_filenode ignores the transaction's snapshot.
    relfilenode <> 0 AND relfilenode IS DISTINCT FROM pg_relation_filenode(id),
    false
FROM objects JOIN pg_class ON pg_class.oid = id JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE class_id = 'pg_class'::regclass AND relkind IN ('r', 'p', 'v', 'm', 'f')
UNION ALL
SELECT id, root_id, is_copied, nspname::text, proname::text,
    CASE WHEN prosqlbody IS NOT NULL OR (lanname IN ('c', 'internal') AND provolatile = 'i') THEN 'function'
        ELSE 'opaque function' END,
    false,
    EXISTS (SELECT FROM pg_depend WHERE classid = class_id AND objid = id AND refclassid = 'pg_class'::regclass)
FROM objects JOIN pg_proc ON pg_proc.oid = id JOIN pg_namespace ON pg_namespace.oid = pronamespace
    JOIN pg_language ON pg_language.oid = prolang
WHERE class_id = 'pg_proc'::regclass
ORDER BY 4, 5, 1, 2, 3
