package dev.pmesh.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.internal.guard.PipedRun;
import dev.pmesh.jdbc.internal.guard.plan.WriteSql;
import io.vertx.sqlclient.Tuple;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestTest {
  private static final double NEVER = Double.POSITIVE_INFINITY;

  private static Request append(double wall, double uptime) {
    var limit = new PipedRun.Limit(wall, uptime, List.of(1, WriteSql.UPTIME));
    return new Request("", List.of(Tuple.of(wall, uptime)), true, limit, 0, rows -> {}, e -> {});
  }

  private static List<Double> uptimes(Request... appends) {
    List<Tuple> runs = Request.together(List.of(appends), (each, failure) -> {}).values();
    assertThat(runs).map(run -> run.getDouble(0)).containsExactly(3.0, 2.0, 1.0);
    return runs.stream().map(run -> run.getDouble(1)).toList();
  }

  @Test
  void ofASharedCommitOnlyTheLastWriteReadsTheUptime() {
    assertThat(uptimes(append(1, 11), append(3, 13), append(2, 11)))
        .containsExactly(NEVER, NEVER, 11.0);
  }

  /** As after a step of the wall clock, or a policy that has made their table a carrier. */
  @Test
  void oneWhoseLimitTheLastDoesNotCoverKeepsIt() {
    assertThat(uptimes(append(1, 11), append(3, 10), append(2, 12)))
        .containsExactly(10.0, NEVER, 11.0);
    assertThat(uptimes(append(1, NEVER), append(3, 13), append(2, 12)))
        .containsExactly(13.0, 12.0, NEVER);
  }
}
