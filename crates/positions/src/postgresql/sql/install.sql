-- The change log through which Bulwark's agents follow a relation.
-- Run this as the owner of its tables: psql --set ON_ERROR_STOP=1 --file FILE
-- It can be run again. DROP SCHEMA {schema} CASCADE removes everything, including the triggers.
BEGIN;
SET LOCAL lock_timeout = '5s';
CREATE SCHEMA IF NOT EXISTS {schema};

CREATE TABLE IF NOT EXISTS {schema}.change_log_state (
    id int PRIMARY KEY DEFAULT 1 CHECK (id = 1),
    definition jsonb NOT NULL,
    pruned_before xid8 NOT NULL DEFAULT '0',
    next_horizon xid8 NOT NULL DEFAULT '0',
    next_horizon_at timestamptz NOT NULL DEFAULT now());

DO $bulwark$
DECLARE
    former regprocedure;
BEGIN
    FOR former IN SELECT oid FROM pg_proc WHERE pronamespace = '{schema}'::regnamespace
        AND proname ~ '^((record_change|find_loans)_[0-9_]+|read_changes|get_fingerprint)$'
    LOOP
        EXECUTE format('DROP FUNCTION %s CASCADE', former);
    END LOOP;
END $bulwark$;

-- A key names a changed row. NULL means that any loan may have changed. Agents take a snapshot after this script.
DROP TABLE IF EXISTS {schema}.loan_changes;
CREATE TABLE {schema}.loan_changes (transaction_id xid8 NOT NULL, table_index int NOT NULL, key_number int, key text);
{table_functions}
-- Call this in each transaction that replaces a table, or adds a child table with INHERITS.
CREATE OR REPLACE PROCEDURE {schema}.install_triggers() LANGUAGE plpgsql AS $bulwark$
DECLARE
    target regclass;
    table_index int;
BEGIN
    FOR target, table_index IN
        WITH RECURSIVE tables (id, number) AS (
            SELECT name::regclass, number - 1 FROM unnest(ARRAY[{table_names}]::text[]) WITH ORDINALITY AS roots (name, number)
            UNION
            SELECT inhrelid::regclass, number FROM tables JOIN pg_inherits ON inhparent = id JOIN pg_class ON oid = inhrelid
            WHERE NOT relispartition)
        TABLE tables
    LOOP
        EXECUTE format('CREATE OR REPLACE TRIGGER {schema}_record_change_%2$s AFTER INSERT OR UPDATE OR DELETE ON %1$s '
            'FOR EACH ROW EXECUTE FUNCTION {schema}.record_change_%2$s()', target, table_index);
        EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER {schema}_record_change_%s', target, table_index);
    END LOOP;
END $bulwark$;
CALL {schema}.install_triggers();
CREATE INDEX loan_changes_by_transaction ON {schema}.loan_changes (transaction_id);
ALTER TABLE {schema}.loan_changes REPLICA IDENTITY FULL;

-- The loans that were changed by the transactions that the snapshot $1 does not see.
CREATE OR REPLACE FUNCTION {schema}.list_changed_loans(pg_snapshot) RETURNS TABLE (changed_table int, changed_loan text)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $bulwark$
BEGIN
    RETURN QUERY
    WITH changes AS MATERIALIZED (
        SELECT table_index, key_number, key FROM {schema}.loan_changes
        WHERE transaction_id >= pg_snapshot_xmax($1) AND transaction_id < pg_snapshot_xmax(pg_current_snapshot())
        UNION ALL
        SELECT table_index, key_number, key FROM {schema}.loan_changes WHERE transaction_id = ANY (ARRAY(SELECT pg_snapshot_xip($1)))
        LIMIT {max_read_change_count})
    SELECT NULL::int, NULL::text FROM changes HAVING count(*) = {max_read_change_count}
    UNION ALL
    SELECT NULL, NULL FROM {schema}.change_log_state
    WHERE pruned_before > pg_snapshot_xmin($1) AND pruned_before <= pg_snapshot_xmax(pg_current_snapshot())
    UNION ALL
    SELECT table_index, key FROM changes WHERE key IS NULL{direct_keys}{joined_changes};
END $bulwark$;

-- The current rows of those loans with their control totals, or the index of a table whose change needs a snapshot.
CREATE FUNCTION {schema}.read_changes(pg_snapshot) RETURNS TABLE (kind text, subject text, {cell_declarations})
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $bulwark$
DECLARE
    loan_ids text[];
    reloaded_table int;
BEGIN
    SELECT array_agg(DISTINCT changed_loan COLLATE "C"), max(coalesce(changed_table, -1)) FILTER (WHERE changed_loan IS NULL)
    INTO loan_ids, reloaded_table FROM {schema}.list_changed_loans($1);
    IF reloaded_table IS NOT NULL OR cardinality(loan_ids) >= {max_read_change_count} THEN
        kind := 'reload';
        subject := reloaded_table;
        RETURN NEXT;
    ELSIF loan_ids IS NOT NULL THEN
        RETURN QUERY
        WITH changed (id) AS (SELECT unnest(loan_ids::{loan_id_type}[]))
        SELECT 'loan', changed.id::text, current_rows.* FROM changed
        LEFT JOIN LATERAL (
            SELECT {cells} FROM {relation} AS source WHERE source.loan_id = changed.id OFFSET 0
        ) AS current_rows ({cell_names}) ON true{subtotal};
    END IF;
END $bulwark$;

-- Changes with whatever can alter the relations $1, the functions $2, the columns $4 of the tables $3,
-- or the enums and row types $5, without firing a trigger.
-- A crash resets the archiver's statistics, also if the postmaster keeps running.
CREATE OR REPLACE FUNCTION {schema}.get_fingerprint(oid[], oid[], oid[], int2[], oid[]) RETURNS text
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $bulwark$
BEGIN
    RETURN (SELECT sum(hashtextextended(item, 0)) FROM (
        SELECT concat_ws(' ', current_database(), pg_is_in_recovery(), extract(epoch FROM pg_postmaster_start_time()),
            extract(epoch FROM (pg_stat_get_archiver()).stats_reset), current_setting('DateStyle'), current_setting('TimeZone'),
            current_setting('IntervalStyle'), current_setting('extra_float_digits'), current_setting('bytea_output'),
            current_setting('lc_monetary'), current_setting('lc_numeric'), current_setting('lc_time'))
        UNION ALL
        SELECT concat_ws(' ', oid, relnamespace::regnamespace, relname, relfilenode, relowner, relrowsecurity, relforcerowsecurity)
        FROM pg_class WHERE oid = ANY ($1)
        UNION ALL
        SELECT concat_ws(' ', attnum, attname, atttypid) FROM pg_attribute WHERE attrelid = ANY ($5) AND attnum > 0
        UNION ALL
        SELECT concat_ws(' ', oid, enumlabel) FROM pg_enum WHERE enumtypid = ANY ($5)
        UNION ALL
        SELECT concat_ws(' ', id, number, (SELECT attname FROM pg_attribute WHERE attrelid = id AND attnum = number))
        FROM unnest($3, $4) AS used (id, number)
        UNION ALL
        SELECT concat_ws(' ', inhrelid, xmin) FROM pg_inherits WHERE inhparent = ANY ($1)
        UNION ALL
        SELECT concat_ws(' ', oid, xmin) FROM pg_rewrite WHERE ev_class = ANY ($1)
        UNION ALL
        SELECT concat_ws(' ', oid, xmin) FROM pg_trigger WHERE tgrelid = ANY ($1) AND tgfoid = ANY ($2)
        UNION ALL
        SELECT concat_ws(' ', oid, xmin) FROM pg_proc WHERE oid = ANY ($2)
    ) AS items (item));
END $bulwark$;

-- Deletes the changes that were committed before a call that is at least {retention_seconds} seconds old.
-- A horizon in the future comes from a dump of another server.
CREATE OR REPLACE FUNCTION {schema}.prune_changes() RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $bulwark$
    WITH advanced AS (
        UPDATE {schema}.change_log_state
        SET pruned_before = CASE WHEN next_horizon <= horizon THEN next_horizon ELSE '0' END,
            next_horizon = horizon, next_horizon_at = now()
        FROM pg_snapshot_xmin(pg_current_snapshot()) AS horizon
        WHERE next_horizon_at < now() - interval '{retention_seconds} seconds' OR next_horizon > pg_snapshot_xmax(pg_current_snapshot())
        RETURNING pruned_before)
    DELETE FROM {schema}.loan_changes WHERE transaction_id < (TABLE advanced)
$bulwark$;

INSERT INTO {schema}.change_log_state (definition) VALUES ({definition})
ON CONFLICT (id) DO UPDATE SET definition = excluded.definition;
REVOKE ALL ON FUNCTION {schema}.list_changed_loans, {schema}.prune_changes FROM PUBLIC;
GRANT USAGE ON SCHEMA {schema} TO {role};
GRANT SELECT ON {schema}.change_log_state TO {role};
GRANT EXECUTE ON FUNCTION {schema}.list_changed_loans, {schema}.prune_changes, {schema}.get_fingerprint TO {role};
GRANT EXECUTE ON FUNCTION {schema}.read_changes TO PUBLIC;
COMMIT;
