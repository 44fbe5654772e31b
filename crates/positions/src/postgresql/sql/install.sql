-- The change log through which Bulwark's agents follow a relation.
-- Run this as the owner of its tables: psql --set ON_ERROR_STOP=1 --file FILE
-- It can be run again. DROP SCHEMA {schema} CASCADE removes everything, including the triggers.
BEGIN;
SET LOCAL client_encoding = 'UTF8';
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
    -- The SECURITY DEFINER functions and the tables need one owner, whoever runs this again.
    PERFORM set_config('role', pg_get_userbyid(relowner), true) FROM pg_class WHERE oid = '{schema}.change_log_state'::regclass;
    FOR former IN SELECT oid FROM pg_proc WHERE pronamespace = '{schema}'::regnamespace
        AND proname ~ '^((record_change|find_loans)_[0-9_]+|read_changes|get_fingerprint)$'
    LOOP
        EXECUTE format('DROP FUNCTION %s CASCADE', former);
    END LOOP;
END $bulwark$;

-- key has the row's value of its table's key key_number, after a space. If the row has that value now, key starts with
-- its table's OID and its ctid. Subscribers have this table too, so its columns never change.
-- With key_number 0 any loan may have changed, and with -1 a row without a loan_id has.
-- Agents take a snapshot after this script. By the primary key, a logical replica finds each pruned row without a scan.
DROP TABLE IF EXISTS {schema}.loan_changes;
CREATE TABLE {schema}.loan_changes (transaction_id xid8, table_index int, key_number int, key text COLLATE "C",
    PRIMARY KEY (transaction_id, table_index, key_number, key));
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

-- The loans that were changed by the transactions that the snapshot $1 does not see. Without a loan, changed_table is
-- the table whose change needs a snapshot, or -1 for the log, or -2 for a NULL loan_id.
CREATE OR REPLACE FUNCTION {schema}.list_changed_loans(pg_snapshot) RETURNS TABLE (changed_table int, changed_loan text)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $bulwark$
BEGIN
    RETURN QUERY
    WITH changes AS MATERIALIZED (
        SELECT table_index, key_number, substr(key, strpos(key, ' ') + 1) COLLATE "default" AS key FROM {schema}.loan_changes
        WHERE transaction_id >= pg_snapshot_xmax($1) AND transaction_id < pg_snapshot_xmax(pg_current_snapshot())
        UNION ALL
        SELECT table_index, key_number, substr(key, strpos(key, ' ') + 1) COLLATE "default" FROM {schema}.loan_changes
        WHERE transaction_id = ANY (ARRAY(SELECT pg_snapshot_xip($1)))
        LIMIT {max_read_change_count})
    SELECT -1, NULL::text FROM changes
    HAVING count(*) = {max_read_change_count} OR pg_snapshot_xmax($1) > pg_snapshot_xmax(pg_current_snapshot())
    UNION ALL
    -- A snapshot that sees the last pruning also sees every transaction whose changes were deleted.
    SELECT -1, NULL FROM {schema}.change_log_state
    WHERE NOT pg_visible_in_snapshot(next_horizon, $1) AND pruned_before <= pg_snapshot_xmax(pg_current_snapshot())
        AND (pruned_before > pg_snapshot_xmax($1) OR EXISTS (
            SELECT FROM pg_snapshot_xip($1) AS id WHERE id < pruned_before AND pg_visible_in_snapshot(id, pg_current_snapshot())))
    UNION ALL
    SELECT CASE key_number WHEN 0 THEN table_index ELSE -2 END, NULL FROM changes WHERE key_number IN (0, -1){keyed_changes};
END $bulwark$;

-- An index that has all columns or all expressions of one of its table's keys, and lacks a row that a transaction outside the snapshot $1 has
-- written. The row is read by its position, and then looked up. Through a damaged index it would look deleted.
CREATE OR REPLACE FUNCTION {schema}.find_damaged_index(pg_snapshot) RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET max_parallel_workers_per_gather = 0 AS $bulwark$
DECLARE
    checked record;
    is_damaged bool;
    -- Expressions are compared by their columns, functions and operators. The server has its own spelling of literals,
    -- casts and parentheses, and an index with other ones is as selective. The group keeps a quoted name.
    notation constant text := $pattern$("[^"]*")|E?'([^']|'')*'|(::|COLLATE )("[^"]*"|[[:alnum:]_. ])+|[() ]$pattern$;
BEGIN
    FOR checked IN
        SELECT indexrelid::regclass::text AS name, row_ids, format(
            'WITH "bulwark rows" AS MATERIALIZED (SELECT ctid, %3$s FROM ONLY %1$s WHERE ctid = ANY ($1) AND coalesce(%2$s, false)) '
            'SELECT EXISTS (SELECT ctid FROM "bulwark rows" WHERE num_nulls(%4$s) = 0 EXCEPT '
            'SELECT found.ctid FROM (SELECT DISTINCT %4$s FROM "bulwark rows") AS "bulwark row", '
            'LATERAL (SELECT ctid FROM ONLY %1$s WHERE (%2$s) AND %5$s OFFSET 0) AS found)',
            indrelid::regclass, coalesce(pg_get_expr(indpred, indrelid), 'true'), definitions, names, conditions) AS query
        FROM (
            SELECT table_index, split_part(key, ':', 1)::oid AS row_table,
                array_agg(DISTINCT split_part(split_part(key, ' ', 1), ':', 2)::tid) AS row_ids FROM (
                SELECT * FROM {schema}.loan_changes
                WHERE transaction_id >= pg_snapshot_xmax($1) AND transaction_id < pg_snapshot_xmax(pg_current_snapshot())
                UNION ALL
                SELECT * FROM {schema}.loan_changes WHERE transaction_id = ANY (ARRAY(SELECT pg_snapshot_xip($1)))) AS changes
            WHERE key_number > 0 AND NOT starts_with(key, ' ') GROUP BY 1, 2) AS written
        JOIN pg_index ON indrelid = row_table AND indisvalid,
        LATERAL (
            SELECT count(expression) AS column_count, string_agg(format('%s AS value_%s', expression, number), ', ') AS definitions,
                string_agg('value_' || number, ', ') AS names,
                array_agg(regexp_replace(pg_get_indexdef(indexrelid, number + 1, false), notation, E'\\1', 'g')) AS indexed_terms,
                string_agg(format('%s OPERATOR(%s.%s) "bulwark row".value_%s', expression, oprnamespace::regnamespace, oprname, number), ' AND ') AS conditions
            FROM generate_series(0, indnkeyatts - 1) AS number
            JOIN pg_opclass ON pg_opclass.oid = indclass[number] JOIN pg_am ON pg_am.oid = opcmethod
            JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
                AND (amname, amopstrategy) IN (('btree', 3), ('hash', 1))
            JOIN pg_operator ON pg_operator.oid = amopopr,
            LATERAL (SELECT '(' || pg_get_indexdef(indexrelid, number + 1, false) || ')'
                || coalesce(' COLLATE ' || nullif(indcollation[number], 0)::regcollation, '')) AS index_column (expression)
        ) AS index_columns
        WHERE column_count = indnkeyatts AND EXISTS (
            SELECT FROM (VALUES (-1, '{}'::text[]){key_terms}) AS keys (table_index, terms)
            WHERE keys.table_index = written.table_index
                AND ARRAY(SELECT regexp_replace(term, notation, E'\\1', 'g') FROM unnest(terms) AS term) <@ indexed_terms)
    LOOP
        BEGIN
            EXECUTE checked.query INTO is_damaged USING checked.row_ids;
        EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
            -- The index calls a function that needs the writer's search_path, or its partition has another owner.
            is_damaged := false;
        END;
        IF is_damaged THEN RETURN checked.name; END IF;
    END LOOP;
    RETURN NULL;
END $bulwark$;

-- The query of read_changes through the views' own text, in which each joined table has only the rows of one loan.
CREATE OR REPLACE FUNCTION {schema}.read_inlined(text[]) RETURNS SETOF text[]
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $bulwark$
#variable_conflict use_column
BEGIN
    {inlined_read};
END $bulwark$;

-- The planner's cost of that query, or NULL if it is invalid, as for a GROUP BY that relies on a primary key.
CREATE OR REPLACE FUNCTION {schema}.estimate_inlined_read() RETURNS float8
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $bulwark$
DECLARE
    explanation json;
BEGIN
    EXECUTE 'EXPLAIN (FORMAT JSON) ' || {inlined_query} INTO explanation;
    RETURN explanation #>> '{0, Plan, Total Cost}';
EXCEPTION WHEN OTHERS THEN
    RETURN NULL;
END $bulwark$;

-- The current rows of those loans with their control totals, or the index of a table whose change needs a snapshot.
-- $2 selects one of three queries with the same result. With $3, it also returns each UNION branch's rows of those loans.
CREATE FUNCTION {schema}.read_changes(pg_snapshot, int DEFAULT 0, bool DEFAULT false)
RETURNS TABLE (kind text, subject text, {cell_declarations})
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $bulwark$
DECLARE
    loan_ids text[];
    reloaded_table int;
BEGIN
    SELECT array_agg(DISTINCT changed_loan COLLATE "C") FILTER (WHERE changed_loan IS NOT NULL),
        max(changed_table) FILTER (WHERE changed_loan IS NULL)
    INTO loan_ids, reloaded_table FROM {schema}.list_changed_loans($1);
    IF reloaded_table = -2 THEN
        IF NOT ({has_null_loan_id}) THEN reloaded_table := NULL; END IF;
    END IF;
    IF reloaded_table IS NOT NULL OR cardinality(loan_ids) >= {max_read_change_count} THEN
        kind := 'reload';
        subject := reloaded_table;
        RETURN NEXT;
    ELSIF loan_ids IS NOT NULL THEN
        kind := 'damaged';
        subject := {schema}.find_damaged_index($1);
        IF subject IS NOT NULL THEN RETURN NEXT; END IF;
        CASE $2
            WHEN 0 THEN RETURN QUERY {query_for_each_loan};
            WHEN 1 THEN RETURN QUERY {query_for_all_loans};
            WHEN 2 THEN RETURN QUERY SELECT {array_elements} FROM {schema}.read_inlined(loan_ids) AS cells;
        END CASE;
        IF $3 THEN
            RETURN QUERY SELECT 'branch', branch_index::text, branch_loan, amount_1, amount_2, amount_3{null_holders}
            FROM {schema}.read_branches(loan_ids, $2);
        END IF;
    END IF;
END $bulwark$;

-- Opens a cursor for the loan_id and the amounts of each row of the UNION branch $1, whose unit the agent checks.
CREATE OR REPLACE FUNCTION {schema}.open_branch(int) RETURNS void
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $bulwark$
#variable_conflict use_column
DECLARE
    branch_cursor refcursor := 'bulwark_branch';
BEGIN{branch_openings}
END $bulwark$;

-- The same cells of the loans $1 in each branch. $2 selects the query, as for read_changes.
-- A parallel plan of an empty operand would start its workers for each loan.
CREATE OR REPLACE FUNCTION {schema}.read_branches(text[], int)
RETURNS TABLE (branch_index int, branch_loan text, amount_1 text, amount_2 text, amount_3 text)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET max_parallel_workers_per_gather = 0 AS $bulwark$
#variable_conflict use_column
DECLARE
    found_indexes int[] := '{}';
BEGIN{branch_reads}
END $bulwark$;

-- Changes with whatever can alter the relations $1, the functions $2, the columns $4 of the tables $3, or the types and
-- row types $5, without firing a trigger. A catalog row's xmin also shows a change that was undone.
-- A crash resets the archiver's statistics, also if the postmaster keeps running.
CREATE OR REPLACE FUNCTION {schema}.get_fingerprint(oid[], oid[], oid[], int2[], oid[]) RETURNS text
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $bulwark$
BEGIN
    RETURN (SELECT sum(hashtextextended(item, 0)) FROM (
        SELECT concat_ws(' ', oid, xmin, pg_is_in_recovery(), extract(epoch FROM pg_postmaster_start_time()),
            extract(epoch FROM (pg_stat_get_archiver()).stats_reset), current_setting('DateStyle'), current_setting('TimeZone'),
            current_setting('IntervalStyle'), current_setting('extra_float_digits'), current_setting('bytea_output'),
            current_setting('lc_monetary'), current_setting('lc_numeric'), current_setting('lc_time'), current_setting('timezone_abbreviations'))
        FROM pg_database WHERE datname = current_database()
        UNION ALL
        -- An open connection keeps the defaults of its start.
        SELECT concat_ws(' ', setdatabase, setrole, setting) FROM pg_db_role_setting, unnest(setconfig) AS setting
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
            AND setrole IN (0, to_regrole(quote_ident(session_user)))
            AND setting ~* '^(datestyle|timezone|intervalstyle|extra_float_digits|bytea_output|lc_(mon|num|time)|search_path|role=)'
        UNION ALL
        SELECT concat_ws(' ', oid, relnamespace::regnamespace, relname, relfilenode, relowner, relrowsecurity, relforcerowsecurity)
        FROM pg_class WHERE oid = ANY ($1)
        UNION ALL
        SELECT concat_ws(' ', attrelid, attnum, xmin) FROM pg_attribute WHERE attrelid = ANY ($5) AND attnum > 0
        UNION ALL
        SELECT concat_ws(' ', oid, xmin) FROM pg_enum WHERE enumtypid = ANY ($5)
        UNION ALL
        SELECT concat_ws(' ', oid, xmin) FROM pg_cast WHERE castsource = ANY ($5)
        UNION ALL
        SELECT concat_ws(' ', id, number, (
            SELECT concat_ws(' ', xmin, CASE attgenerated WHEN 'v' THEN (SELECT oid FROM pg_attrdef WHERE adrelid = id AND adnum = number) END)
            FROM pg_attribute WHERE attrelid = id AND attnum = number))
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

-- Deletes the changes of the transactions that began to write before a call that is at least {retention_seconds} seconds old.
-- next_horizon is the ID of the last call's transaction. One in the future comes from a dump of another server.
CREATE OR REPLACE FUNCTION {schema}.prune_changes() RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $bulwark$
    WITH advanced AS (
        UPDATE {schema}.change_log_state
        SET pruned_before = CASE WHEN next_horizon <= pg_current_xact_id() THEN next_horizon ELSE '0' END,
            next_horizon = pg_current_xact_id(), next_horizon_at = now()
        WHERE next_horizon_at < now() - interval '{retention_seconds} seconds' OR next_horizon > pg_snapshot_xmax(pg_current_snapshot())
        RETURNING pruned_before)
    DELETE FROM {schema}.loan_changes WHERE transaction_id < (TABLE advanced)
$bulwark$;

INSERT INTO {schema}.change_log_state (definition) VALUES ({definition})
ON CONFLICT (id) DO UPDATE SET definition = excluded.definition;
REVOKE ALL ON FUNCTION {schema}.list_changed_loans, {schema}.read_inlined, {schema}.estimate_inlined_read,
    {schema}.find_damaged_index, {schema}.open_branch, {schema}.read_branches,
    {schema}.prune_changes FROM PUBLIC;
GRANT USAGE ON SCHEMA {schema} TO {role};
GRANT SELECT ON {schema}.change_log_state TO {role};
GRANT EXECUTE ON FUNCTION {schema}.list_changed_loans, {schema}.read_inlined, {schema}.estimate_inlined_read,
    {schema}.find_damaged_index, {schema}.open_branch, {schema}.read_branches,
    {schema}.prune_changes, {schema}.get_fingerprint TO {role};
GRANT EXECUTE ON FUNCTION {schema}.read_changes TO PUBLIC;
COMMIT;
