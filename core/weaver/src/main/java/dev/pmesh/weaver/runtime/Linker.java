package dev.pmesh.weaver.runtime;

import com.google.common.collect.MoreCollectors;
import com.google.common.io.Resources;
import dev.pmesh.agent.Bridge;
import dev.pmesh.agent.ClientsQueue;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.AsmVisitorWrapper;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.jar.asm.ClassWriter;
import net.bytebuddy.jar.asm.Type;
import net.bytebuddy.jar.asm.commons.ClassRemapper;
import net.bytebuddy.jar.asm.commons.SimpleRemapper;
import net.bytebuddy.utility.JavaConstant;

/**
 * Makes advice callable from any class loader, through a copy of {@link Bridge} in {@code
 * java.lang}. Appending a jar to the boot class path instead would switch off class data sharing.
 */
final class Linker {
  static final String COPY = "java.lang.PurposeMeshBridge";
  static final String QUEUE = "java.lang.PurposeMeshQueue";

  private final Method register;
  private final Method link;
  private final Map<Class<?>, Advice> advice = new ConcurrentHashMap<>();
  private final Advice.WithCustomMapping mapping;

  Linker(Instrumentation instrumentation) throws ReflectiveOperationException, IOException {
    Class<?> bridge = bridge(instrumentation);
    register = bridge.getMethod("register", MethodHandle.class);
    link =
        bridge.getMethod(
            "link", MethodHandles.Lookup.class, String.class, MethodType.class, int.class);
    mapping =
        Advice.withCustomMapping()
            .with(new Advice.AssignReturned.Factory())
            .bootstrap(
                link,
                (described, exit) -> {
                  Method loaded = ((MethodDescription.ForLoadedMethod) described).getLoadedMethod();
                  List<JavaConstant> id = List.of(JavaConstant.Simple.ofLoaded(register(loaded)));
                  return (type, method) -> id;
                });
  }

  /** Reads the advice at its first use, as most is for libraries that a service does not have. */
  AsmVisitorWrapper visitor(Weaver.Rule rule) {
    if (rule.intercepted() == null) {
      // With no lock, since it loads classes, on threads that are loading others.
      Advice read = advice.get(rule.advice());
      if (read == null) {
        read = mapping.to(new AsIfPublic(rule.advice()), ClassFileLocator.NoOp.INSTANCE);
        advice.put(rule.advice(), read);
      }
      return read.on(rule.methods());
    }
    Method handler =
        Arrays.stream(rule.advice().getDeclaredMethods())
            .filter(method -> method.getName().equals("intercept"))
            .collect(MoreCollectors.onlyElement());
    return new AsmVisitorWrapper.ForDeclaredMethods()
        .method(rule.methods(), new Interception(rule.intercepted(), link, register(handler)));
  }

  /** Opens a package of {@code java.base} to the enforcer. */
  static void open(Instrumentation instrumentation, String packageName) {
    instrumentation.redefineModule(
        Object.class.getModule(),
        Set.of(),
        Map.of(),
        Map.of(packageName, Set.of(Linker.class.getModule())),
        Set.of(),
        Map.of());
  }

  private int register(Method method) {
    method.setAccessible(true);
    try {
      return (Integer) register.invoke(null, MethodHandles.lookup().unreflect(method));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot link " + method, e);
    }
  }

  private static Class<?> bridge(Instrumentation instrumentation)
      throws IllegalAccessException, IOException {
    try {
      return Class.forName(COPY, true, null);
    } catch (ClassNotFoundException firstEnforcerInThisJvm) {
      open(instrumentation, "java.lang");
      MethodHandles.Lookup home =
          MethodHandles.privateLookupIn(Object.class, MethodHandles.lookup());
      home.defineClass(renamed(ClientsQueue.class));
      return home.defineClass(renamed(Bridge.class));
    }
  }

  // The constructor that replaces this one is missing from the Byte Buddy of many applications.
  @SuppressWarnings("deprecation")
  private static byte[] renamed(Class<?> type) throws IOException {
    ClassWriter copy = new ClassWriter(0);
    SimpleRemapper name =
        new SimpleRemapper(
            Map.of(
                Type.getInternalName(Bridge.class),
                COPY.replace('.', '/'),
                Type.getInternalName(ClientsQueue.class),
                QUEUE.replace('.', '/')));
    new ClassReader(
            Resources.toByteArray(Resources.getResource(type, type.getSimpleName() + ".class")))
        .accept(new ClassRemapper(copy, name), 0);
    return copy.toByteArray();
  }
}
