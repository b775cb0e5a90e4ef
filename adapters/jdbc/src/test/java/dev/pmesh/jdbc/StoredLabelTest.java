package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredLabelTest {
  private final Policy policy = Policy.EMPTY.next(Site.POLICY);
  private final Label both = policy.label(List.of("clicks", "religion"), List.of("matchmaking"));

  @Test
  void opensASampleOfFormatOne() {
    assertThat(StoredLabel.text(both)).isEqualTo("EAEB,EAEC,EQABAQE");
    assertThat(StoredLabel.parse("EAEB,EAEC,EQABAQE,*,-"))
        .isEqualTo(new StoredLabel(both, true, false));
  }

  @Test
  void unionOfPartsIsTheJoin() {
    Label other = policy.label(List.of("location"), List.of("ads", "product"));
    String union = StoredLabel.text(both) + "," + StoredLabel.text(other);
    assertThat(StoredLabel.parse(union).label()).isEqualTo(both.join(other));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",", "-,", "-;-", "é", "AAAA"})
  void unreadableTextIsDamagedAndStaysSoInAJoin(String text) {
    assertThat(StoredLabel.parse(text).join(StoredLabel.EMPTY).damaged()).isTrue();
    assertThat(StoredLabel.EMPTY.join(StoredLabel.parse(text)).damaged()).isTrue();
  }
}
