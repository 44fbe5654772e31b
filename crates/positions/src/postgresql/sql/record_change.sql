
CREATE FUNCTION {schema}.record_change_{table_index}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = {search_path}
{text_settings} AS $bulwark$
#variable_conflict use_column
DECLARE
    change_count int := coalesce(nullif(current_setting('{schema}.change_count', true), ''), '0');
    needs_snapshot bool := {is_undeclared} OR change_count = {max_transaction_change_count};
    old_key text;
    new_key text;
BEGIN
    IF change_count < 0 THEN RETURN NULL; END IF;
    -- An error, such as a renamed column, must not fail the bank's own statement.
    BEGIN
        IF TG_OP = 'UPDATE' THEN
            IF OLD *= NEW THEN RETURN NULL; END IF;
        END IF;
        IF TG_OP <> 'INSERT' THEN SELECT ({key})::text INTO old_key FROM (SELECT OLD.*) AS {alias}; END IF;
        IF TG_OP <> 'DELETE' THEN SELECT ({key})::text INTO new_key FROM (SELECT NEW.*) AS {alias}; END IF;
    EXCEPTION WHEN OTHERS THEN
        needs_snapshot := true;
    END;
    IF needs_snapshot THEN
        INSERT INTO {schema}.loan_changes VALUES (pg_current_xact_id(), {table_index}, NULL);
    ELSE
        INSERT INTO {schema}.loan_changes SELECT pg_current_xact_id(), {table_index}, key
        FROM (VALUES (old_key), (nullif(new_key, old_key))) AS keys (key) WHERE key IS NOT NULL;
    END IF;
    PERFORM set_config('{schema}.change_count', (CASE WHEN needs_snapshot THEN -1 ELSE change_count + 1 END)::text, true);
    RETURN NULL;
END $bulwark$;
