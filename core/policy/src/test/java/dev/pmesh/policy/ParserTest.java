package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          allow: [matchmaking],    | allow: [matchmakng],     | 5  | unknown purpose 'matchmakng'; the nearest known is 'matchmaking'
          profiles: [profile]      | profiles: [Profile]      | 25 | unknown category 'Profile'; the nearest known is 'profile'
          profiles: [profile]      | profiles: [location]     | 25 | unknown category 'location'
          deny: [training]         | denny: [training]        | 10 | unknown key 'denny'; the nearest known is 'deny'
          deny: [training]         | deny: ['*']              | 10 | unknown purpose '*'
          combinations:            | combination:             | 9  | unknown key 'combination'
          location.city:           | profile:                 | 7  | duplicate key 'profile', first on line 4
          location.city:           | location..city:          | 7  | has an empty part
          location.city:           | location.*:              | 7  | has a *
          owner: privacy,          | ``                       | 5  | needs 'owner'
          owner: privacy,          | owner: null,             | 5  | must be a name
          allow: [matchmaking],    | allow: ,                 | 5  | must be a list
          "ads_*"                  | "*"                      | 18 | not be only that
          "ads_*"                  | "a*s*"                   | 18 | has a *
          purposes: [product]}     | purposes: []}            | 14 | either 'carrier: true' or some purposes
          purposes: [product]}     | purposes: [product], carrier: true} | 14 | not both
          service, carrier: true   | sink, carrier: true      | 13 | is a sink
          service, carrier: true   | service, carrier: yes    | 13 | true or false
          kind: sink               | kind: unknown            | 21 | unknown kind
          cities: [location.city]  | towns: [location.city]   | 17 | is compacted
          approved_by: [geo]       | approved_by: [privacy]   | 29 | must name its owner 'geo'
          {by: [geo]               | {by: [goe]               | 29 | unknown service 'goe'
          [location.city, profile] | []                       | 10 | at least one category
          reaches: [ads, training] | reaches: [matchmaking]   | 32 | profile.religion reaches matchmaking.ranking
          profiles: [profile]      | profiles: [profile]]     | 25 | not valid YAML
          """)
  void anErrorNamesItsLineAndCause(String from, String to, int line, String cause) {
    assertThatThrownBy(() -> Policy.EMPTY.next(Samples.edited(from, to)))
        .hasMessageStartingWith("line " + line + ": ")
        .hasMessageContaining(cause);
  }

  @Test
  void neverSeesThroughChainsOfDeclassifiers() {
    String chain =
        Samples.edited(
            "declassifiers:\n",
            "declassifiers:\n  near: {by: [ranker], remove: [profile.religion], add: [location.precise], approved_by: [privacy]}\n");
    assertThatThrownBy(() -> Policy.EMPTY.next(chain))
        .hasMessageEndingWith("profile.religion reaches ads through near, coarsen");
    assertThat(
            Policy.EMPTY.next(chain.replace("[ads, training]", "[ads], except: [near]")).version())
        .isOne();
  }

  @Test
  void windowsLineEndsAndAByteOrderMarkChangeNothing() {
    Policy saved = Policy.EMPTY.next("\uFEFF" + Samples.TEXT.replace("\n", "\r\n"));
    assertThat(saved.fingerprint()).isEqualTo(Samples.POLICY.fingerprint());
  }

  @Test
  void acceptsJsonIndentedWithTabs() {
    String json =
        """
        {
        \t"purposes":["a"],
        \t"categories":\t{"c":{"owner":"o","allow":["*"]}},
        \t"destinations": {
        \t\t"x\\/y": {"kind": "topic", "carrier": true}
        \t}
        }
        """;
    assertThat(Policy.EMPTY.next(json).destination("x/y").carrier()).isTrue();
  }

  @Test
  void acceptsAnchorsAndNamesThatLookLikeOtherTypes() {
    Policy policy =
        Policy.EMPTY.next(
            "purposes: [no, 1.10]\ncategories: {}\ndestinations: {a: &x {kind: sink, purposes: [1.10]}, b: *x}");
    assertThat(policy.destination("b").purposes()).containsExactly("1.10");
  }

  @Test
  @Timeout(120)
  void anyTextGivesAPolicyOrAPolicyException() {
    List<String> texts =
        new ArrayList<>(
            List.of(
                "",
                "[]",
                "a\0b",
                "[".repeat(1_000_000),
                "purposes: &a [*a]",
                "a: 1\n---\nb: 2",
                "\"\\U99999999\""));
    var random = new SplittableRandom(5);
    String noise = "{}[]:,&*!|>'\"#-? \t\n\\%.a\u0085";
    for (int i = 0; i < 5_000; i++) {
      var text = new StringBuilder(Samples.TEXT);
      for (int edits = 1 + random.nextInt(4); edits > 0; edits--) {
        text.setCharAt(random.nextInt(text.length()), noise.charAt(random.nextInt(noise.length())));
      }
      texts.add(text.toString());
    }
    for (String text : texts) {
      try {
        Policy policy = Policy.EMPTY.next(text);
        assertThat(Policy.decode(policy.encode()).encode()).isEqualTo(policy.encode());
      } catch (PolicyException e) {
        assertThat(e.line()).isPositive();
      }
    }
  }
}
