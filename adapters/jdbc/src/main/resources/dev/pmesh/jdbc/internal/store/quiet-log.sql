-- The settings under which the server's log gets no values, each with a pattern for what is safe, and one such value.
SELECT unnest(names::text[]) AS name, pattern, quiet FROM (VALUES
  ('{log_min_messages}', 'log|fatal|panic', 'log'),
  ('{log_min_error_statement}', 'panic', 'panic'),
  ('{log_error_verbosity}', 'terse', 'terse'),
  ('{log_statement,pgaudit.log}', 'none', 'none'),
  ('{pgaudit.role}', '', ''),
  ('{log_min_duration_statement,log_min_duration_sample,auto_explain.log_min_duration}', '-1 *(ms)?', '-1'),
  ('{log_transaction_sample_rate}', '[0.]+', '0'),
  ('{debug_print_parse,debug_print_rewritten,debug_print_plan}', 'of+|f\w*|no*|0', 'off')) logs (names, pattern, quiet)
