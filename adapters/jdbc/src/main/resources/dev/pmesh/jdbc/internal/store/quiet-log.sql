-- The settings under which the server's log gets no values, each with a pattern for what is safe.
SELECT unnest(names::text[]) AS name, pattern FROM (VALUES
  ('{log_min_messages}', 'log|fatal|panic'),
  ('{log_min_error_statement}', 'panic'),
  ('{log_error_verbosity}', 'terse'),
  ('{log_statement,pgaudit.log}', 'none'),
  ('{pgaudit.role}', ''),
  ('{log_min_duration_statement,log_min_duration_sample,auto_explain.log_min_duration}', '-1 *(ms)?'),
  ('{log_transaction_sample_rate}', '[0.]+'),
  ('{debug_print_parse,debug_print_rewritten,debug_print_plan}', 'of+|f\w*|no*|0')) logs (names, pattern)
