
-- The loans of the logged keys $1. NULL stands for too many. Without a key it does not run, so it locks no table.
CREATE FUNCTION {function}(text[]) RETURNS SETOF text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $bulwark$
#variable_conflict use_column
BEGIN
    RETURN QUERY SELECT CASE WHEN row_number() OVER () < {max_read_change_count} THEN id::text END
    FROM ({query}) AS loans (id) LIMIT {max_read_change_count};
END $bulwark$;
