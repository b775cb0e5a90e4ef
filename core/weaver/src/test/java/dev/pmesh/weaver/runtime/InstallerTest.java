package dev.pmesh.weaver.runtime;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.auto.service.AutoService;
import java.util.StringTokenizer;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.ClassFileVersion;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.description.modifier.Ownership;
import net.bytebuddy.description.modifier.Visibility;
import net.bytebuddy.implementation.FixedValue;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Public, as the service loader needs of the weaving in it. */
public class InstallerTest {
  private static final StringTokenizer EARLY = new StringTokenizer("advised");

  @AutoService(Weaving.class)
  public static final class Sample implements Weaving {
    @Override
    public void declare(Weaver weaver) {
      String here = "dev.pmesh.weaver.runtime.Samples$";
      weaver.advise("java.util.StringTokenizer", named("nextToken"), Shout.class);
      weaver.adviseRelocated("runtime.Samples$Late", named("word"), Shout.class);
      weaver.adviseIfPresent(here + "Late", named("absent"), Shout.class);
      weaver.advise(here + "Changed", named("absent"), Shout.class);
    }
  }

  static final class Shout {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static String exit(@Advice.Return String word) {
      return word.equals("advised") ? "ADVISED" : word;
    }
  }

  @BeforeAll
  static void install() {
    Installer.require();
  }

  @Test
  void anObjectOfTheJdkMadeEarlierGetsAdvice() {
    assertThat(EARLY.nextToken()).isEqualTo("ADVISED");
  }

  @Test
  void aClassLoadedLaterGetsAdviceUnderAnyPackagePrefix() {
    assertThat(Samples.Late.word()).isEqualTo("ADVISED");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void aClassThatIsOlderThanInvokedynamicGetsAdvice(int java) throws Exception {
    Class<?> old =
        new ByteBuddy(ClassFileVersion.ofJavaVersion(java))
            .subclass(Object.class)
            .name("old.runtime.Samples$Late")
            .withHashCodeEquals() // Has branches, and so needs frames.
            .defineMethod("word", String.class, Visibility.PUBLIC, Ownership.STATIC)
            .intercept(FixedValue.value("advised"))
            .make()
            .load(getClass().getClassLoader())
            .getLoaded();
    assertThat(old.getMethod("word").invoke(null)).isEqualTo("ADVISED");
  }

  @Test
  void aClassThatCannotBeGuardedDoesNotLoad() {
    assertThatThrownBy(() -> new Samples.Changed()).isInstanceOf(ClassFormatError.class);
  }
}
