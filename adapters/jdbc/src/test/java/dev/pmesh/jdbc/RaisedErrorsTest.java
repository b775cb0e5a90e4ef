package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import dev.pmesh.enforcer.FlowException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A function chooses its error's code and text, so no code shows that the text is harmless. */
class RaisedErrorsTest extends OnDatabase {
  private static final List<String> CODES =
      List.of(
          "P0001", "08006", "0A000", "22000", "23514", "25006", "40001", "40P01", "42501", "53400",
          "54000", "55P03", "57014", "57P01", "58030", "XX000");

  @ParameterizedTest
  @ValueSource(strings = {"BEFORE", "AFTER"})
  void triggersErrorHasTheLabelOfWhatItReads(String when) throws SQLException {
    raise(when, "city");
    assertThatThrownBy(() -> rename("ads", "53400")).hasMessageContaining("Oslo");

    raise(when, "faith");
    for (String code : CODES) {
      Throwable failure = catchThrowable(() -> rename("ads", code));
      assertThat(Throwables.getStackTraceAsString(failure)).as(code).doesNotContain("quaker");
      assertThat(failure).as(code).isInstanceOf(FlowException.class);
    }
    assertThatThrownBy(() -> rename("matcher", "53400")).hasMessageContaining("quaker");
  }

  @Test
  void triggerThatReadsOneRowNeedsOnlyThatMembersConsent() throws SQLException {
    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {members: id}\n" + Site.POLICY);
    site.mesh.withdraw(2, "ads");
    raise("AFTER", "city || (SELECT city FROM members WHERE id = 2)");
    assertBlocked(() -> rename("ads", "23514"));
    raise("AFTER", "city || ' is full'");
    assertFails("23514", () -> rename("ads", "23514"));

    site.mesh.withdraw(1, "ads");
    assertBlocked(() -> rename("ads", "23514"));
  }

  private void raise(String when, String column) throws SQLException {
    site.admin(
        """
        CREATE OR REPLACE FUNCTION complain() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN RAISE EXCEPTION USING MESSAGE = OLD.%s, ERRCODE = NEW.name; RETURN NEW; END $$;
        CREATE OR REPLACE TRIGGER complain %s UPDATE ON members FOR EACH ROW EXECUTE FUNCTION complain()"""
            .formatted(column, when));
  }

  private void rename(String service, String code) throws SQLException {
    site.ask(service, "UPDATE members SET name = ? WHERE id = 1", code);
  }
}
