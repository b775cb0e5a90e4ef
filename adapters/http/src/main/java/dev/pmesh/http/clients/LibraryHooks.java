package dev.pmesh.http.clients;

import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;
import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import org.jspecify.annotations.Nullable;

/**
 * Where each library is about to connect, and its binding takes over. This class names no type of
 * theirs, as any may be absent. Public only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class LibraryHooks implements Weaving {
  private static final String OKHTTP = "okhttp3.internal.connection.";
  private static final String APACHE = "org.apache.hc.client5.http.impl.";

  /** The zone that has enqueued each of OkHttp's calls. */
  private static final Map<Object, Zone> ENQUEUED = new MapMaker().weakKeys().makeMap();

  /** The fields of a class and its superclasses, which are opened only when they are read. */
  private static final ClassValue<Map<String, Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Map<String, Field> computeValue(Class<?> type) {
          Map<String, Field> byName = new HashMap<>();
          for (Class<?> each = type; each != null; each = each.getSuperclass()) {
            for (Field field : each.getDeclaredFields()) {
              byName.putIfAbsent(field.getName(), field);
            }
          }
          return byName;
        }
      };

  /** A copy in another class loader is left to the guard on sockets. */
  private static final ClassValue<Boolean> VISIBLE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            return Class.forName(type.getName(), false, getClass().getClassLoader()) == type;
          } catch (ClassNotFoundException elsewhere) {
            return false;
          }
        }
      };

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(OKHTTP + "ConnectInterceptor", named("intercept"), OkConnect.class);
    for (String call : List.of(OKHTTP + "RealCall", "okhttp3.RealCall")) {
      weaver.advise(call, named("cancel"), OkCancel.class);
      weaver.advise(call + "$AsyncCall", isConstructor(), OkEnqueue.class);
    }
    weaver.adviseIfPresent(OKHTTP + "RealCall", named("timeoutEarlyExit"), OkUnlimited.class);
    weaver.advise(OKHTTP + "RealCall$AsyncCall", named("run"), OkRun.class);
    weaver.advise("okhttp3.RealCall$AsyncCall", namedOneOf("execute", "run"), OkRun.class);
    weaver.advise(APACHE + "classic.ConnectExec", named("execute"), ApacheConnect.class);
    weaver.advise(APACHE + "async.AsyncConnectExec", named("execute"), ApacheAsyncConnect.class);
    weaver.open(UsualTls.PROVIDER);
    for (String client : List.of("feign.Client$Default", "feign.DefaultClient")) {
      weaver.adviseIfPresent(client, named("execute"), FeignExecute.class);
    }
  }

  private static boolean binds(Object ofLibrary) {
    return StockClients.anyOpen() && VISIBLE.get(ofLibrary.getClass());
  }

  /** A private field that each supported version of a library has. */
  static @Nullable Object field(Object holder, String name) {
    if (!FIELDS.get(holder.getClass()).containsKey(name)) {
      throw new LinkageError(
          "this version of %s cannot be guarded: use one that docs/http.md lists"
              .formatted(holder.getClass().getName()));
    }
    return fieldIfAny(holder, name);
  }

  /** The first of these private fields that the object has, or null if it has none. */
  static @Nullable Object fieldIfAny(@Nullable Object holder, String... names) {
    for (String name : names) {
      Field field = holder == null ? null : FIELDS.get(holder.getClass()).get(name);
      if (field != null) {
        try {
          field.setAccessible(true);
          return field.get(holder);
        } catch (IllegalAccessException e) {
          throw new LinkageError(field + " cannot be read", e);
        }
      }
    }
    return null;
  }

  /** What a binding answers in place of a library's object. */
  interface Answers {
    /** Gives {@link #AS_BEFORE} to leave the call to that object. */
    @Nullable Object to(String method, Object[] arguments) throws Exception;
  }

  static final Object AS_BEFORE = new Object();

  /** A proxy, since each version of a library gives its interfaces more methods. */
  static <T> T overriding(Class<T> type, T original, Answers answers) {
    return Reflection.newProxy(
        type,
        (proxy, method, arguments) -> {
          Object answer = answers.to(method.getName(), arguments);
          try {
            return AS_BEFORE.equals(answer) ? method.invoke(original, arguments) : answer;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  static final class OkConnect {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static @Nullable Object enter(@Advice.Argument(0) Object chain) throws IOException {
      return binds(chain) ? OkHttpBinding.respond(chain) : null;
    }

    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned(typing = DYNAMIC)
    static Object exit(@Advice.Enter @Nullable Object guarded, @Advice.Return Object own) {
      return guarded != null ? guarded : own;
    }
  }

  static final class OkCancel {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object call) {
      if (binds(call)) {
        OkHttpBinding.cancel(call);
      }
    }
  }

  /** A stream of events lifts its call's timeout once it has begun. */
  static final class OkUnlimited {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object call) {
      if (binds(call)) {
        OkHttpBinding.liftTimeout(call);
      }
    }
  }

  static final class OkEnqueue {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object task) {
      Zone.find().ifPresent(zone -> ENQUEUED.put(task, zone));
    }
  }

  /** The dispatcher may start a call from the thread of any other. */
  static final class OkRun {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This Object task) {
      Zone zone = ENQUEUED.remove(task);
      return zone == null ? null : zone.bind();
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object scope) {
      if (scope != null) {
        ((Scope) scope).close();
      }
    }
  }

  static final class ApacheConnect {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 1, typing = DYNAMIC))
    static Object enter(@Advice.Argument(1) Object scope) {
      return binds(scope) ? ApacheBinding.inPlaceOf(scope) : scope;
    }
  }

  static final class ApacheAsyncConnect {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 2, typing = DYNAMIC))
    static Object enter(@Advice.Argument(2) Object scope) {
      return binds(scope) ? ApacheAsyncBinding.inPlaceOf(scope) : scope;
    }
  }

  static final class FeignExecute {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static @Nullable Object enter(
        @Advice.FieldValue("sslContextFactory") @Nullable Object ownTls,
        @Advice.FieldValue("hostnameVerifier") @Nullable Object verifier,
        @Advice.This Object client,
        @Advice.Argument(0) Object request,
        @Advice.Argument(1) Object options)
        throws IOException {
      return binds(request) && ownTls == null
          ? FeignBinding.respond(client, verifier != null, request, options)
          : null;
    }

    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned(typing = DYNAMIC)
    static Object exit(@Advice.Enter @Nullable Object guarded, @Advice.Return Object own) {
      return guarded != null ? guarded : own;
    }
  }
}
