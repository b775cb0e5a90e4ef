package dev.pmesh.sql.syntax;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.Set;

/** PostgreSQL's keywords, and the built-in functions that depend on their arguments alone. */
public final class Vocabulary {
  /** Words that cannot name a column without quotes. */
  static final Set<String> RESERVED =
      words(
          """
          all analyse analyze and any array as asc asymmetric authorization binary both case cast
          check collate collation column concurrently constraint create cross current_catalog
          current_date current_role current_schema current_time current_timestamp current_user
          default deferrable desc distinct do else end except false fetch for foreign freeze from
          full grant group having ilike in initially inner intersect into is isnull join lateral
          leading left like limit localtime localtimestamp natural not notnull null offset on only
          or order outer overlaps placing primary references returning right select session_user
          similar some symmetric table tablesample then to trailing true union unique user using
          variadic verbose when where window with
          """);

  /** Reserved words that begin a feature which is refused by name. */
  static final Set<String> UNTRACEABLE =
      words(
          """
          current_catalog current_role current_schema current_user session_user user into only
          tablesample variadic
          """);

  /** Calls that are part of the grammar, and so can be neither qualified nor shadowed. */
  static final Set<String> SPECIAL_FORMS =
      words("coalesce extract greatest grouping least nullif overlay position row substring trim");

  public static final Set<String> AGGREGATES =
      words(
          """
          array_agg avg bit_and bit_or bit_xor bool_and bool_or corr count covar_pop covar_samp
          cume_dist dense_rank every first_value json_agg json_object_agg jsonb_agg
          jsonb_object_agg lag last_value lead max min mode nth_value ntile percent_rank
          percentile_cont percentile_disc rank regr_avgx regr_avgy regr_count regr_intercept
          regr_r2 regr_slope regr_sxx regr_sxy regr_syy row_number stddev stddev_pop stddev_samp
          range_agg range_intersect_agg string_agg sum var_pop var_samp variance any_value xmlagg
          json_agg_strict jsonb_agg_strict json_object_agg_strict jsonb_object_agg_strict
          json_object_agg_unique jsonb_object_agg_unique json_object_agg_unique_strict
          jsonb_object_agg_unique_strict
          """);

  /** None of these reads a table, a file or a setting, or leaves anything behind. */
  static final Set<String> FUNCTIONS =
      words(
          """
          abs acos asin atan atan2 cbrt ceil ceiling cos cosh cot degrees div exp factorial floor
          gcd lcm ln log log10 mod pi pow power radians random round scale sign sin sinh sqrt tan
          tanh trim_scale trunc width_bucket bit_count bitand bitnot bitor bitxor ascii bit_length
          btrim char_length character_length chr concat concat_ws convert_from convert_to decode
          encode format get_bit get_byte initcap left length like_escape lower lpad ltrim md5
          octet_length overlay position quote_ident quote_literal quote_nullable regexp_count
          regexp_instr regexp_like regexp_match regexp_replace regexp_split_to_array regexp_substr
          repeat replace reverse right rpad rtrim set_bit set_byte sha224 sha256 sha384 sha512
          similar_to_escape split_part starts_with string_to_array strpos substr substring to_hex
          translate upper age clock_timestamp date date_bin date_part date_trunc extract isfinite
          justify_days justify_hours justify_interval make_date make_interval make_time
          make_timestamp make_timestamptz now overlaps statement_timestamp timezone to_char to_date
          to_number to_timestamp transaction_timestamp array_append array_cat array_dims array_fill
          array_length array_lower array_ndims array_position array_positions array_prepend
          array_remove array_replace array_to_json array_to_string array_upper cardinality
          json_array_length json_build_array json_build_object json_extract_path
          json_extract_path_text json_object json_strip_nulls json_typeof jsonb_array_length
          jsonb_build_array jsonb_build_object jsonb_exists jsonb_extract_path
          jsonb_extract_path_text jsonb_insert jsonb_object jsonb_path_exists jsonb_path_query_array
          jsonb_path_query_first jsonb_pretty jsonb_set jsonb_strip_nulls jsonb_typeof row_to_json
          to_json to_jsonb daterange int4range int8range isempty numrange tsrange tstzrange
          plainto_tsquery to_tsquery to_tsvector ts_rank websearch_to_tsquery bool float4 float8
          int2 int4 int8 text gen_random_uuid host masklen network num_nonnulls num_nulls version
          acosh asinh atanh acosd asind atan2d atand cosd cotd sind tand min_scale like
          parse_ident unistr trim_array timestamptz
          jsonb_contained jsonb_contains jsonb_exists_all jsonb_exists_any jsonb_path_match
          jsonb_set_lax json_to_record jsonb_to_record json_to_tsvector jsonb_to_tsvector
          datemultirange int4multirange int8multirange multirange nummultirange tsmultirange
          tstzmultirange lower_inc lower_inf range_merge upper_inc upper_inf
          array_to_tsvector numnode phraseto_tsquery setweight strip ts_delete ts_filter ts_headline
          ts_rank_cd tsvector_to_array abbrev broadcast family hostmask inet_merge
          inet_same_family netmask set_masklen area box center circle diameter height isclosed
          isopen line lseg npoints point polygon radius width uuidv4 uuidv7
          array_reverse array_sample array_shuffle array_sort bound_box bpchar bytea casefold
          cash_words cidr convert crc32 crc32c date_add date_subtract diagonal enum_first enum_last
          enum_range erf erfc gamma icu_unicode_version is_normalized ishorizontal isparallel isperp
          isvertical jsonb_path_exists_tz jsonb_path_match_tz jsonb_path_query_array_tz
          jsonb_path_query_first_tz json_populate_record jsonb_populate_record
          jsonb_populate_record_valid lgamma macaddr macaddr8 macaddr8_set7bit money name normalize
          pclose popen querytree random_normal slope timeofday timetz to_ascii to_bin to_oct ts_lexize
          tsquery_phrase unicode_assigned unicode_version uuid_extract_timestamp
          uuid_extract_version varbit xml_is_well_formed xml_is_well_formed_content
          xml_is_well_formed_document xmlcomment xmltext xpath xpath_exists pg_size_bytes
          pg_size_pretty
          """);

  /** As harmless, but each gives any number of rows. */
  public static final Set<String> SET_FUNCTIONS =
      words(
          """
          generate_series generate_subscripts json_array_elements json_array_elements_text json_each
          json_each_text json_object_keys jsonb_array_elements jsonb_array_elements_text jsonb_each
          jsonb_each_text jsonb_object_keys jsonb_path_query regexp_matches regexp_split_to_table
          json_to_recordset jsonb_to_recordset string_to_table unnest json_populate_recordset
          jsonb_populate_recordset jsonb_path_query_tz ts_debug ts_parse ts_token_type
          """);

  /** The symbols of the built-in operators, which are the only ones on the search path. */
  public static final Set<String> OPERATORS =
      words(
          """
          !! != !~ !~* !~~ !~~* # ## #- #> #>> % & && &< &<| &> * *< *<= *<> *= *> *>= + - -> ->> -|-
          / < <-> << <<= <<| <= <> <@ <^ = > >= >> >>= >^ ? ?# ?& ?- ?-| ?| ?|| @ @-@ @> @? @@ @@@
          ^ ^@ | |&> |/ |>> || ||/ ~ ~* ~<=~ ~<~ ~= ~>=~ ~>~ ~~ ~~*
          """);

  /** It moves a sequence, whose values carry no label. */
  public static final String NEXTVAL = "nextval";

  public static final Set<String> TIMEOUTS =
      words("lock_timeout statement_timeout idle_in_transaction_session_timeout");

  private Vocabulary() {}

  public static boolean isReserved(Token token) {
    return token.type() == Token.Type.WORD && RESERVED.contains(token.text());
  }

  public static boolean isHarmlessFunction(String name) {
    return FUNCTIONS.contains(name) || SET_FUNCTIONS.contains(name) || AGGREGATES.contains(name);
  }

  public static Set<String> words(String text) {
    return Set.copyOf(Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(text));
  }
}
