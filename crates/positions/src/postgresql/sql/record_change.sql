
CREATE FUNCTION {schema}.record_change_{table_index}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
{text_settings} AS $bulwark$
#variable_conflict use_column
DECLARE
    change_count int := coalesce(nullif(current_setting('{schema}.change_count', true), ''), '0');
    needs_snapshot bool := {has_no_key} OR change_count = {max_transaction_change_count};
    old_keys text[];
    new_keys text[];
BEGIN
    IF change_count < 0 THEN RETURN NULL; END IF;
    -- An error, such as a renamed column, must not fail the bank's own statement.
    BEGIN
        IF TG_OP = 'UPDATE' THEN
            IF OLD *= NEW THEN RETURN NULL; END IF;
        END IF;
        IF TG_OP <> 'INSERT' THEN SELECT ARRAY[{keys}]::text[] INTO old_keys FROM (SELECT OLD.*) AS changed_row; END IF;
        IF TG_OP <> 'DELETE' THEN SELECT ARRAY[{keys}]::text[] INTO new_keys FROM (SELECT NEW.*) AS changed_row; END IF;
        needs_snapshot := needs_snapshot OR num_nulls(VARIADIC old_keys || new_keys) > 0;
    EXCEPTION WHEN OTHERS THEN
        needs_snapshot := true;
    END;
    IF needs_snapshot THEN
        INSERT INTO {schema}.loan_changes VALUES (pg_current_xact_id(), {table_index}, NULL, NULL);
    ELSE
        INSERT INTO {schema}.loan_changes SELECT pg_current_xact_id(), {table_index}, key_number, key
        FROM unnest(old_keys, new_keys) WITH ORDINALITY AS pairs (old_key, new_key, key_number),
            LATERAL (VALUES (old_key), (nullif(new_key, old_key))) AS keys (key) WHERE key IS NOT NULL;
    END IF;
    PERFORM set_config('{schema}.change_count', (CASE WHEN needs_snapshot THEN -1 ELSE change_count + 1 END)::text, true);
    RETURN NULL;
END $bulwark$;
