package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.weaver.MeshFixture;
import java.nio.charset.StandardCharsets;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A class that can have no barriers marks its JVM for good, so this starts one. */
@Timeout(120)
class UnwovenTest {
  /** These fill a method to within a few bytes of the JVM's limit. */
  private static final int READS = 16_377;

  static final class Service {
    public static void main(String[] args) throws Exception {
      MeshFixture app = new MeshFixture() {};
      String exempt = "heap_exempt: [" + OversizedTest.Exchange.class.getName() + "]\n";
      app.mesh.apply(MeshFixture.POLICY + exempt);
      UnaryOperator<String> exchange = OversizedTest.withReads("apply", READS);
      app.request(() -> assertThat(exchange.apply(app.readReligion())).isEmpty());
      app.assertDoesNotRaise(() -> {});
      app.mesh.apply(MeshFixture.POLICY);
      app.assertRaises(() -> assertThat(exchange.apply("")).isEqualTo("a faith"));

      MeshFixture later = new MeshFixture() {};
      later.assertDoesNotRaise(() -> assertThat(exchange.apply("")).isEmpty());
      later.request(() -> assertThat(exchange.apply(later.readReligion())).isEmpty());
      later.assertRaises(() -> assertThat(exchange.apply("")).isEqualTo("a faith"));
      System.exit(0);
    }
  }

  @Test
  void allWorkHasAllThatIsHeldUnlessItIsExempt() throws Exception {
    Process service = GuardedProcess.jvm(Service.class).redirectErrorStream(true).start();
    String output = new String(service.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(service.waitFor()).as(output).isZero();
    assertThat(output).contains("Exchange cannot have the heap's barriers");
  }
}
