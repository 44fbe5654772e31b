
-- A session keeps this function's plans. They read each column by name, and the regclass constant discards them after DDL.
CREATE FUNCTION {schema}.record_change_{table_index}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
{text_settings} AS $bulwark$
#variable_conflict use_column
DECLARE
    change_count int := coalesce(nullif(current_setting('{schema}.change_count', true), ''), '0');
    needs_snapshot bool := {has_no_key} OR change_count = {max_transaction_change_count};
    is_replica bool := false;
    old_keys text[];
    new_keys text[];
    new_position text;
BEGIN
    IF change_count < 0 THEN RETURN NULL; END IF;
    -- No agent follows or prunes a logical replica, so each transaction there replaces the session's previous entry.
    IF current_setting('session_replication_role') = 'replica' THEN
        is_replica := EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid IN (TG_RELID, pg_partition_root(TG_RELID)));
    END IF;
    IF is_replica THEN
        DELETE FROM {schema}.loan_changes
        WHERE transaction_id = nullif(current_setting('{schema}.previous_id', true), '')::xid8 AND key_number = 0;
        PERFORM set_config('{schema}.previous_id', pg_current_xact_id()::text, false);
        needs_snapshot := true;
    END IF;
    -- An error, such as a renamed column, must not fail the bank's own statement.
    BEGIN
        IF TG_OP = 'UPDATE' AND NOT is_replica THEN
            IF OLD *= NEW THEN RETURN NULL; END IF;
        END IF;
        IF TG_OP <> 'INSERT' THEN
            SELECT ARRAY[{keys}]::text[] INTO old_keys FROM (SELECT {old_columns}) AS changed_row WHERE {table_name}::regclass IS NOT NULL;
        END IF;
        IF TG_OP <> 'DELETE' THEN
            new_position := TG_RELID || ':' || NEW.ctid;
            SELECT ARRAY[{keys}]::text[] INTO new_keys FROM (SELECT {new_columns}) AS changed_row WHERE {table_name}::regclass IS NOT NULL;
        END IF;
        needs_snapshot := needs_snapshot OR octet_length(array_to_string(old_keys || new_keys, '')) > {max_key_byte_count};
    EXCEPTION WHEN OTHERS THEN
        needs_snapshot := true;
    END;
    IF needs_snapshot THEN
        INSERT INTO {schema}.loan_changes VALUES (pg_current_xact_id(), {table_index}, 0, gen_random_uuid());
    ELSE
        INSERT INTO {schema}.loan_changes
        SELECT pg_current_xact_id(), {table_index}, CASE WHEN key IS NULL THEN -1 ELSE number END, coalesce(row_position || ' ' || key, '')
        FROM unnest(old_keys, new_keys) WITH ORDINALITY AS pairs (old_key, new_key, number), LATERAL (VALUES
            (old_key, '', TG_OP = 'DELETE' OR (TG_OP = 'UPDATE' AND old_key IS DISTINCT FROM new_key)),
            (new_key, new_position, TG_OP <> 'DELETE')) AS keys (key, row_position, is_logged)
        WHERE is_logged
        ON CONFLICT DO NOTHING;
    END IF;
    PERFORM set_config('{schema}.change_count', (CASE WHEN needs_snapshot THEN -1 ELSE change_count + 1 END)::text, true);
    RETURN NULL;
END $bulwark$;
