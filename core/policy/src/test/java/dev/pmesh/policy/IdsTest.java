package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "7,000", "7 000", "7'000", "7.000", "'7", "1.2E+07", "1.2345678E7", "=\"23456789\"",
            "34567\u200b",
        "3f2b8c1e-9a4d-4e6f-8b7a-1c2d3e4f5a6b\u00a0", "４５", "٤٥", "42, 42", "ada;ada", "zo%C3%A9",
            "zoÃ©", "zoÃª", "zoe\u0301",
        "#N/A", "NaN", "null", "undefined", "-"
      })
  void aMangledIdCannotChooseAndItsDataHasUnknownMembers(String id) {
    assertThatThrownBy(() -> Choice.withdraw(id, "ads")).hasMessageContaining("--text-ids");
    assertThatThrownBy(() -> Choice.grant(id, "ads")).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> Choice.erase(id)).hasMessageContaining("--text-ids");
    assertThat(Consent.UNUSED.of(id)).isEqualTo(Subjects.UNKNOWN);
    assertThat(Ids.AS_WRITTEN.withdraw(id, "ads").member()).isEqualTo(Members.refusalKey(id));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "7",
        "-7",
        "007",
        "+7.00",
        "9223372036854775808",
        "123E4567-E89B-12D3-A456-426614174000",
        "12e45",
        "zoé",
        "王芳",
        "Nan",
        "Ada Lovelace",
        "o'neil+ads@example.com",
        "auth0|5f7c",
        "_V1StGXR8-Z5",
        "dXNlcjo3Lw==",
        "123-456",
        "eu:42"
      })
  void anOrdinaryIdNamesOneMemberInChoicesAndInData(String id) {
    assertThat(Consent.UNUSED.of(id).named).containsExactly(Choice.withdraw(id, "ads").member());
  }
}
