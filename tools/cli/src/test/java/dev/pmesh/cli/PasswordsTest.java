package dev.pmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command's errors may reach a deployment's log. */
class PasswordsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgresql://ann:secret@db/shop",
        "--database=postgresql://ann:a@b secret@db/shop",
        "jdbc:postgresql://db/shop?user=ann&password=a@secret",
        "jdbc:postgresql://db:1/shop?password=a@secret",
        "--shard=postgresql://ann:secret@db/shop"
      })
  void aUrlInTheWrongPlaceIsQuotedWithoutItsPassword(String argument) {
    assertThat(Pmesh.expect(2, "sql", "enrol", "shop", argument).err())
        .contains("postgresql://")
        .doesNotContain("secret");
  }
}
