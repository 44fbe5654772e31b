
-- The rows of list_changed_loans for the logged keys $1. Without a key it does not run, so it locks no table.
CREATE FUNCTION {function}(text[]) RETURNS TABLE (changed_table int, changed_loan text)
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $bulwark$
#variable_conflict use_column
BEGIN
    RETURN QUERY SELECT CASE WHEN number = {max_read_change_count} THEN {table_index} WHEN id IS NULL THEN -2 END,
        CASE WHEN number < {max_read_change_count} THEN id::text END
    FROM (SELECT id, row_number() OVER () FROM ({query}) AS loans (id) LIMIT {max_read_change_count}) AS numbered (id, number);
END $bulwark$;
