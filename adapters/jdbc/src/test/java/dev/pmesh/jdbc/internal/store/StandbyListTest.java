package dev.pmesh.jdbc.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbyListTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          b;                     true;  true
          "B";                   true;  true
          1(b);                  true;  true
          first 2 (c, b);        true;  true
          ANY 1 (b, c);          true;  false
          c, b;                  true;  false
          *;                     true;  false
          FIRST 1 ("a, b");      false; false
          "FIRST 1 (b)";         false; false
          "a""b";                false; false
          '';                    false; false
          """)
  void tellsWhetherAStandbyMayAndMustConfirm(String setting, boolean may, boolean must) {
    assertThat(StandbyList.parse(setting).admits("b")).isEqualTo(may);
    assertThat(StandbyList.parse(setting).requires("b")).isEqualTo(must);
  }
}
