package dev.pmesh.http;

import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(
    value = Binding.class,
    names = {"OKHTTP", "OKHTTP_ASYNC"})
class OkHttpContractTest extends StockClientContract {}
