package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Defaults;
import com.google.common.base.Splitter;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import io.grpc.Attributes;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.File;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.implementation.InvocationHandlerAdapter;
import net.bytebuddy.matcher.ElementMatchers;
import org.junit.jupiter.api.Test;

/** A service's build chooses its gRPC, and a method that the guard does not override is lost. */
class TracerVersionsTest {
  @Test
  void aTracerHearsAllEventsOfTheGrpcThatIsBuiltWith() throws Exception {
    assertThat(heardWith(List.of())).contains("recordAttemptDelayEnd");
  }

  @Test
  void andAllOfTheNextOne() throws Exception {
    assertThat(heardWith(List.of("target/next/grpc-api.jar"))).contains("recordDelayEnd");
  }

  private static List<String> heardWith(List<String> first) throws Exception {
    List<String> path = new ArrayList<>(first);
    path.addAll(Splitter.on(File.pathSeparator).splitToList(System.getProperty("java.class.path")));
    List<URL> urls = new ArrayList<>();
    for (String entry : path) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    try (var loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Object events = loader.loadClass(AllEvents.class.getName()).getConstructor().newInstance();
      return ((List<?>) ((Callable<?>) events).call()).stream().map(Object::toString).toList();
    }
  }

  /** Calls each method of a guarded factory and tracer, and gives the names of those methods. */
  public static final class AllEvents implements Callable<List<String>> {
    private static final String POLICY =
        """
        purposes: [ads]
        categories: {city: {owner: geo, allow: [ads]}}
        destinations: {app: {kind: service, carrier: true}}
        """;

    private final Map<Class<?>, Object> arguments =
        Map.of(
            String.class,
            "text",
            Metadata.class,
            new Metadata(),
            Status.class,
            Status.OK,
            Attributes.class,
            Attributes.EMPTY,
            ClientStreamTracer.StreamInfo.class,
            ClientStreamTracer.StreamInfo.newBuilder().build());
    private final List<String> heard = new ArrayList<>();
    private final List<String> told = new ArrayList<>();

    @Override
    public List<String> call() throws Exception {
      Agent.doWithout();
      try (TestMesh mesh = TestMesh.start(POLICY)) {
        Zone zone = mesh.enforcer("app").boundary().open(Label.PUBLIC, "test");
        var factory = Tracers.guard(listening(ClientStreamTracer.Factory.class, zone), () -> zone);
        Object tracer = tellAll(ClientStreamTracer.Factory.class, factory);
        assertThat(tellAll(ClientStreamTracer.class, tracer)).isNull();
      }
      assertThat(heard).isEqualTo(told);
      return heard;
    }

    private <T> T listening(Class<T> type, Zone zone) throws ReflectiveOperationException {
      InvocationHandler listener =
          (self, method, given) -> {
            assertThat(Zone.find()).containsSame(zone);
            heard.add(method.getName());
            return method.getReturnType() == void.class
                ? null
                : listening(method.getReturnType(), zone);
          };
      return new ByteBuddy()
          .subclass(type)
          .method(ElementMatchers.not(ElementMatchers.isDeclaredBy(Object.class)))
          .intercept(InvocationHandlerAdapter.of(listener))
          .make()
          .load(type.getClassLoader())
          .getLoaded()
          .getConstructor()
          .newInstance();
    }

    /** Gives what the one method with a result has made. */
    private Object tellAll(Class<?> type, Object guarded) throws ReflectiveOperationException {
      Object made = null;
      for (Method method : type.getMethods()) {
        if (method.getDeclaringClass() != Object.class) {
          told.add(method.getName());
          Object[] given =
              Arrays.stream(method.getParameterTypes())
                  .map(each -> arguments.getOrDefault(each, Defaults.defaultValue(each)))
                  .toArray();
          Object result = method.invoke(guarded, given);
          made = result == null ? made : result;
        }
      }
      return made;
    }
  }
}
