package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/** Woven code passes the JVM's verifier, whichever compiler made it. */
class ClassPathTest {
  /** Gives all barriers to each class, also to one that the agent would leave alone. */
  private static final class WeavingLoader extends ClassLoader {
    static {
      registerAsParallelCapable();
    }

    WeavingLoader(ClassLoader files) {
      super(files);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      synchronized (getClassLoadingLock(name)) {
        Class<?> known = findLoadedClass(name);
        try {
          return known == null ? getPlatformClassLoader().loadClass(name) : known;
        } catch (ClassNotFoundException ofNoJdk) {
          return findClass(name);
        }
      }
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      byte[] file = Code.fileOf(name.replace('.', '/'), this);
      if (file == null) {
        throw new ClassNotFoundException(name);
      }
      try {
        byte[] woven = ClassWeaver.weave(file, this, null);
        file = woven == null ? file : woven;
        return defineClass(name, file, 0, file.length);
      } catch (AnalyzerException e) {
        throw new LinkageError(name, e);
      }
    }
  }

  @Test
  void eachClassOnTheClassPathVerifies() throws Exception {
    ClassLoader own = getClass().getClassLoader();
    ClassLoader weaving = new WeavingLoader(own);
    Map<String, String> broken = new ConcurrentHashMap<>();
    LongAdder verified = new LongAdder();
    ClassPath.from(own).getAllClasses().parallelStream()
        .map(ClassPath.ClassInfo::getName)
        .filter(name -> !name.contains("-"))
        .forEach(
            name -> {
              try {
                // To list the constructors links the class, and runs none of its code.
                var unused = Class.forName(name, false, weaving).getDeclaredConstructors();
                verified.increment();
              } catch (ClassNotFoundException
                  | NoClassDefFoundError
                  | IncompatibleClassChangeError e) {
                // It needs a library that is absent, or another version of one.
              } catch (LinkageError | RuntimeException e) {
                broken.put(name, e.toString().lines().findFirst().orElseThrow());
              }
            });
    assertThat(broken).isEmpty();
    assertThat(verified.sum()).isGreaterThan(20_000);
  }
}
